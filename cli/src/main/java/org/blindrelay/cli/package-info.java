/**
 * The {@code blindrelay} command: one class for each command or group of commands, listed in {@link
 * org.blindrelay.cli.Commands}.
 *
 * <p>Commands only parse, call the library and print. Results go to standard output, and progress
 * and errors to standard error. To fail, a command throws {@link
 * org.blindrelay.format.BlindrelayException}.
 */
@NullMarked
package org.blindrelay.cli;

import org.jspecify.annotations.NullMarked;
