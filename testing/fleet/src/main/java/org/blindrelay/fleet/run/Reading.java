package org.blindrelay.fleet.run;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.blindrelay.client.Document;
import org.blindrelay.client.Space;
import org.blindrelay.fleet.record.DeviceRecord.Read;
import org.blindrelay.fleet.record.Fingerprints;
import org.blindrelay.fleet.workload.Names;

/** A whole document as a device read it, photos included. Boiling it down is a separate step. */
record Reading(int space, long number, JsonObject value, long photos) {
  private static final Set<String> NOT_FIELDS = Set.of(Names.TEXT, Names.LIST, Names.COUNTER);

  static Reading read(Space from, int space, long number) {
    Document document = from.document(Names.document(number));
    JsonObject value = document.read();
    long photos = 0;
    for (String name : document.attachments()) {
      ByteArrayOutputStream photo = new ByteArrayOutputStream();
      document.attachment(name, photo);
      photos += Fingerprints.of(name, photo.toByteArray());
    }
    return new Reading(space, number, value, photos);
  }

  Read digest(int mark) {
    Map<Integer, Integer> fields = new HashMap<>();
    for (Map.Entry<String, JsonElement> member : value.entrySet()) {
      if (!NOT_FIELDS.contains(member.getKey())) {
        fields.put(
            Names.fieldNumber(member.getKey()), Fingerprints.of(member.getValue().getAsString()));
      }
    }
    long counter = value.get(Names.COUNTER).getAsLong();
    return new Read(
        space, number, mark, counter, fields, photos, Fingerprints.of(value.toString()));
  }
}
