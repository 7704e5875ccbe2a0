package org.blindrelay.app.http;

import java.lang.annotation.ElementType;
import java.lang.annotation.Target;

/** A class that the tablet's app does not use. All others here keep to Android's API. */
@Target(ElementType.TYPE)
public @interface DesktopOnly {}
