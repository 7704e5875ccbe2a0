/** Encodings, hashes and signatures. Everything here can be checked without a content key. */
@NullMarked
package org.blindrelay.format;

import org.jspecify.annotations.NullMarked;
