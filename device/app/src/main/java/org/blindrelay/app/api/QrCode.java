package org.blindrelay.app.api;

import com.google.zxing.WriterException;
import com.google.zxing.qrcode.decoder.ErrorCorrectionLevel;
import com.google.zxing.qrcode.encoder.ByteMatrix;
import com.google.zxing.qrcode.encoder.Encoder;
import org.blindrelay.format.BlindrelayException;

/**
 * A QR code, with its margin.
 *
 * @param size its width and height, in modules
 * @param path the dark modules, as an SVG path
 */
public record QrCode(int size, String path) {
  private static final int MARGIN = 4;

  public static QrCode of(String text) {
    ByteMatrix modules;
    try {
      modules = Encoder.encode(text, ErrorCorrectionLevel.L).getMatrix();
    } catch (WriterException e) {
      throw new BlindrelayException("that link is too long for a QR code; send it as text", e);
    }
    StringBuilder path = new StringBuilder();
    for (int y = 0; y < modules.getHeight(); y++) {
      for (int x = 0; x < modules.getWidth(); x++) {
        if (modules.get(x, y) == 1) {
          path.append('M').append(x + MARGIN).append(' ').append(y + MARGIN).append("h1v1h-1z");
        }
      }
    }
    return new QrCode(modules.getWidth() + 2 * MARGIN, path.toString());
  }

  /** A whole picture. */
  public String toSvg() {
    return ("<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 " + size + " " + size + "'")
        + (" width='" + 6 * size + "' shape-rendering='crispEdges'>")
        + ("<rect width='100%' height='100%' fill='#fff'/><path d='" + path + "'/></svg>\n");
  }
}
