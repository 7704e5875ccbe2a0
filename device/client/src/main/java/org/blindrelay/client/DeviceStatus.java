package org.blindrelay.client;

import java.util.List;

/**
 * Where a device stands.
 *
 * @param unackedChanges edits held here, this device's or a shipmate's, that are not yet saved.
 *     Their attachments may be saved later; see {@link Device#attachmentProgress}.
 * @param unackedItems bundles, attachments, access records, revocations and enrolments that are not
 *     yet saved
 * @param heldChanges edits without effect: all in this device's spaces, and its own in those it
 *     left
 * @param hasLostAttachments whether a document lists a file that a salvage gave up or the host
 *     lost, and that is neither here nor saved. No sync can send it. The notices name the first
 *     few.
 * @param notices what the user should know of removals, held edits and missing keys
 */
public record DeviceStatus(
    long unackedChanges,
    long unackedItems,
    int spaces,
    long heldChanges,
    boolean hasLostAttachments,
    List<String> notices) {}
