package org.blindrelay.tablet.home;

import android.content.ClipData;
import android.content.ContentProvider;
import android.content.ContentValues;
import android.content.Context;
import android.content.Intent;
import android.database.Cursor;
import android.database.MatrixCursor;
import android.net.Uri;
import android.os.ParcelFileDescriptor;
import android.provider.MediaStore;
import android.provider.OpenableColumns;
import java.io.File;
import java.io.FileNotFoundException;
import org.jspecify.annotations.Nullable;

/** Lends the camera the file of one shot, so that this app needs no permission to use it. */
public final class CameraFiles extends ContentProvider {
  /** Asks the camera to take a shot that the {@link CameraRoll} has begun. */
  public static Intent capture(Context context, String id) {
    Uri file = Uri.parse("content://" + context.getPackageName() + ".camera/" + id);
    Intent camera =
        new Intent(MediaStore.ACTION_IMAGE_CAPTURE)
            .putExtra(MediaStore.EXTRA_OUTPUT, file)
            .addFlags(
                Intent.FLAG_GRANT_WRITE_URI_PERMISSION | Intent.FLAG_GRANT_READ_URI_PERMISSION);
    camera.setClipData(ClipData.newRawUri("", file));
    return camera;
  }

  private File fileOf(Uri uri) {
    String id = String.valueOf(uri.getLastPathSegment());
    return CameraRoll.plainFile(Home.cameraFolder(getContext()), id).toFile();
  }

  /** It creates none, so a camera that is late leaves no plain photo behind. */
  @Override
  public ParcelFileDescriptor openFile(Uri uri, String mode) throws FileNotFoundException {
    File file = fileOf(uri);
    if (!file.exists()) {
      throw new FileNotFoundException("this photo is no longer awaited");
    }
    return ParcelFileDescriptor.open(file, ParcelFileDescriptor.parseMode(mode));
  }

  @Override
  public Cursor query(
      Uri uri, String @Nullable [] wanted, String where, String[] values, String order) {
    String[] known = {OpenableColumns.DISPLAY_NAME, OpenableColumns.SIZE};
    MatrixCursor rows = new MatrixCursor(wanted == null ? known : wanted);
    File file = fileOf(uri);
    rows.newRow().add(known[0], file.getName()).add(known[1], file.length());
    return rows;
  }

  @Override
  public boolean onCreate() {
    return true;
  }

  @Override
  public String getType(Uri uri) {
    return "image/jpeg";
  }

  @Override
  public @Nullable Uri insert(Uri uri, ContentValues values) {
    return null;
  }

  @Override
  public int delete(Uri uri, String where, String[] values) {
    return 0;
  }

  @Override
  public int update(Uri uri, ContentValues row, String where, String[] values) {
    return 0;
  }
}
