package org.blindrelay.client.query;

/**
 * One value or word under which a document is listed in one index.
 *
 * @param sorts whether it is the document's sort key. Each has exactly one in a field index.
 */
record Term(int index, Bytes value, boolean sorts) {}
