/**
 * Words and sentences, and the disputes that merging them causes. It reads a {@link
 * org.blindrelay.merge.text.Transcript}, and changes nothing.
 */
@NullMarked
package org.blindrelay.merge.text;

import org.jspecify.annotations.NullMarked;
