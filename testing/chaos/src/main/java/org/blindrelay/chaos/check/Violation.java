package org.blindrelay.chaos.check;

/** A broken promise, with its evidence. */
public record Violation(Promise promise, String detail) {}
