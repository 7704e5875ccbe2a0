package org.blindrelay.transport;

import com.google.gson.JsonSyntaxException;
import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The members of cluster.json, unchecked. What is null is left out, and has the value that it has
 * in a new cluster's map. Each process's first sync reads one, so that is done without reflection,
 * whose set-up would be a twentieth of such a sync.
 */
final class MapText {
  @Nullable String cluster;
  @Nullable Long version;
  @Nullable Long generation;
  @Nullable List<Node> nodes;
  @Nullable List<Partition> partitions;
  @Nullable List<String> seeds;
  @Nullable String fences;
  @Nullable Map<Integer, String> foundingKeys;

  static final class Node {
    @Nullable String address;
    @Nullable String zone;
    @Nullable String key;
    @Nullable String tlsPin;
    @Nullable Long serial;
    @Nullable String endorsement;
    @Nullable String state;
    @Nullable Long changed;
  }

  static final class Partition {
    @Nullable Long epoch;
    @Nullable List<Integer> replicas;
    @Nullable Integer from;
    @Nullable Integer to;
  }

  private interface Element<T> {
    T read(JsonReader in) throws IOException;
  }

  String print() {
    return JsonFiles.gson().create().toJson(this) + "\n";
  }

  /** Throws {@link JsonSyntaxException} unless it is JSON of this shape. */
  static MapText parse(String json) {
    try (JsonReader in = new JsonReader(new StringReader(json))) {
      in.setStrictness(Strictness.STRICT);
      MapText text = map(in);
      if (in.peek() != JsonToken.END_DOCUMENT) {
        throw new JsonSyntaxException("more follows the map");
      }
      return text;
    } catch (IOException | IllegalStateException | NumberFormatException e) {
      throw new JsonSyntaxException(e);
    }
  }

  private static MapText map(JsonReader in) throws IOException {
    MapText text = new MapText();
    in.beginObject();
    for (String name; (name = nextMember(in)) != null; ) {
      switch (name) {
        case "cluster" -> text.cluster = in.nextString();
        case "version" -> text.version = in.nextLong();
        case "generation" -> text.generation = in.nextLong();
        case "nodes" -> text.nodes = list(in, MapText::node);
        case "partitions" -> text.partitions = list(in, MapText::partition);
        case "seeds" -> text.seeds = list(in, JsonReader::nextString);
        case "fences" -> text.fences = in.nextString();
        case "founding_keys" -> text.foundingKeys = byNumber(in);
        default -> in.skipValue();
      }
    }
    return text;
  }

  private static Node node(JsonReader in) throws IOException {
    Node node = new Node();
    in.beginObject();
    for (String name; (name = nextMember(in)) != null; ) {
      switch (name) {
        case "address" -> node.address = in.nextString();
        case "zone" -> node.zone = in.nextString();
        case "key" -> node.key = in.nextString();
        case "tls_pin" -> node.tlsPin = in.nextString();
        case "serial" -> node.serial = in.nextLong();
        case "endorsement" -> node.endorsement = in.nextString();
        case "state" -> node.state = in.nextString();
        case "changed" -> node.changed = in.nextLong();
        default -> in.skipValue();
      }
    }
    return node;
  }

  private static Partition partition(JsonReader in) throws IOException {
    Partition partition = new Partition();
    in.beginObject();
    for (String name; (name = nextMember(in)) != null; ) {
      switch (name) {
        case "epoch" -> partition.epoch = in.nextLong();
        case "replicas" -> partition.replicas = list(in, JsonReader::nextInt);
        case "from" -> partition.from = in.nextInt();
        case "to" -> partition.to = in.nextInt();
        default -> in.skipValue();
      }
    }
    return partition;
  }

  private static Map<Integer, String> byNumber(JsonReader in) throws IOException {
    Map<Integer, String> values = new LinkedHashMap<>();
    in.beginObject();
    while (in.hasNext()) {
      if (values.put(Integer.valueOf(in.nextName()), in.nextString()) != null) {
        throw new JsonSyntaxException("a number is there twice");
      }
    }
    in.endObject();
    return values;
  }

  private static <T> List<T> list(JsonReader in, Element<T> element) throws IOException {
    List<T> elements = new ArrayList<>();
    in.beginArray();
    while (in.hasNext()) {
      elements.add(element.read(in));
    }
    in.endArray();
    return elements;
  }

  /** The name of the next member that is not null. If none is left, it ends the object. */
  private static @Nullable String nextMember(JsonReader in) throws IOException {
    while (in.hasNext()) {
      String name = in.nextName();
      if (in.peek() != JsonToken.NULL) {
        return name;
      }
      in.nextNull();
    }
    in.endObject();
    return null;
  }
}
