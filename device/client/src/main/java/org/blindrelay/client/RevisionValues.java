package org.blindrelay.client;

import java.util.List;

/**
 * What a change did to the version that it was made in.
 *
 * @param disputed the pointers of those differences that show a place which was in conflict, before
 *     or after. A text there may be a mix that nobody wrote.
 */
public record RevisionValues(Revision revision, List<Difference> values, List<String> disputed) {}
