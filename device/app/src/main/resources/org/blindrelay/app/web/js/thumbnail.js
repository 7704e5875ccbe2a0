// The small preview that is stored with each photo, and travels ahead of it.

const LONG_SIDE_PIXELS = 320;
const QUALITY = 0.6;
const MAX_PREVIEW_BYTES = 65_000;
const MAX_DECODED_FILE_BYTES = 50_000_000;

/** A JPEG of a picture. It is empty if the browser cannot read the file as one. */
export async function thumbnailOf(file) {
  const none = new Blob();
  if (file.size > MAX_DECODED_FILE_BYTES) return none;
  const small = await shrink(file).catch(() => none);
  return small.size <= MAX_PREVIEW_BYTES ? small : none;
}

async function shrink(file) {
  const picture = await createImageBitmap(file);
  const scale = Math.min(1, LONG_SIDE_PIXELS / Math.max(picture.width, picture.height));
  const [width, height] = [picture.width, picture.height].map((side) => Math.ceil(side * scale));
  const canvas = new OffscreenCanvas(width, height);
  const context = canvas.getContext('2d');
  context.fillStyle = 'white';
  context.fillRect(0, 0, width, height);
  context.imageSmoothingQuality = 'high';
  context.drawImage(picture, 0, 0, width, height);
  picture.close();
  return canvas.convertToBlob({ type: 'image/jpeg', quality: QUALITY });
}
