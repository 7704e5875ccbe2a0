package org.blindrelay.client;

import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * One bundle of edits that is stored but without effect, because its author was removed or demoted
 * by someone who had not seen it. An administrator can admit it.
 */
public record HeldEdits(Hash bundle, String author, PublicKey authorId, int changes) {}
