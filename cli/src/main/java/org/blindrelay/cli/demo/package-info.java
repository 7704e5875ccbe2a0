/** The demo: a told story in which every figure and byte shown is read from the running system. */
@NullMarked
package org.blindrelay.cli.demo;

import org.jspecify.annotations.NullMarked;
