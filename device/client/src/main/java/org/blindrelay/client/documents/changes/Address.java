package org.blindrelay.client.documents.changes;

import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;

/** Which document. */
public record Address(Hash space, Topic topic) {}
