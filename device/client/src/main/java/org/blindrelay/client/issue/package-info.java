/**
 * What an approver signs, and the HTML file that shows it to an outsider.
 *
 * <p>A file is verified by drawing it again from its signed data, and comparing every byte. So what
 * is drawn for given data must never change: another look needs another version of the file.
 */
@NullMarked
package org.blindrelay.client.issue;

import org.jspecify.annotations.NullMarked;
