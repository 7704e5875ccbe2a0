package org.blindrelay.transport;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.GsonBuilder;
import com.google.gson.Strictness;

/** The dialect of a cluster's files: strict JSON, with keys in snake_case. */
public final class JsonFiles {
  private JsonFiles() {}

  public static GsonBuilder gson() {
    return new GsonBuilder()
        .setStrictness(Strictness.STRICT)
        .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES);
  }
}
