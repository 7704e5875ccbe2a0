package org.blindrelay.tablet.home;

import org.blindrelay.app.api.LocalApi;
import org.blindrelay.client.Device;

/** A device that has joined and is open, with its routes and its background sync. */
public record Session(Device device, LocalApi api, CameraRoll cameraRoll) {}
