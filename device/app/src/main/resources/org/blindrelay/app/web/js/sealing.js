// The browser's storage is not encrypted, so all that goes there is, under a key that only the
// unlocked device gives out and that is held in memory.

const NONCE_BYTES = 12;

export function importKey(secret) {
  return crypto.subtle.importKey('raw', secret, 'AES-GCM', false, ['encrypt', 'decrypt']);
}

export async function seal(key, blob) {
  const iv = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
  const bytes = await crypto.subtle.encrypt({ name: 'AES-GCM', iv }, key, await blob.arrayBuffer());
  return { iv, bytes };
}

export async function unseal(key, { iv, bytes }) {
  return new Blob([await crypto.subtle.decrypt({ name: 'AES-GCM', iv }, key, bytes)]);
}

/** Null if there are no slices. */
export async function unsealAll(key, slices) {
  const blobs = await Promise.all(slices.map((slice) => unseal(key, slice)));
  return blobs.length > 0 ? new Blob(blobs) : null;
}
