/** Reads a form's layout from its JSON Schema, and checks reports against it. */
@NullMarked
package org.blindrelay.client.forms;

import org.jspecify.annotations.NullMarked;
