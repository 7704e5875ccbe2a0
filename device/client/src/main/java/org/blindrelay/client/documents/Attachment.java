package org.blindrelay.client.documents;

import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.secrets.ChunkCipher;

/** What a document holds of an attached file: a key of its own, and where its chunks are. */
record Attachment(ChunkCipher cipher, Blob content) {
  byte[] encode() {
    return content.encode(new Encoder().raw(cipher.exportSecretBytes())).toBytes();
  }

  static Attachment decode(byte[] reference) {
    Decoder in = new Decoder(reference);
    ChunkCipher cipher = ChunkCipher.fromSecretBytes(in.raw(ChunkCipher.KEY_BYTES));
    Attachment attachment = new Attachment(cipher, Blob.decode(in));
    in.finish();
    return attachment;
  }
}
