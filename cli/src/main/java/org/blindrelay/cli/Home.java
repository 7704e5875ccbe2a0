package org.blindrelay.cli;

import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Function;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Unlock;
import picocli.CommandLine;

/** The device that lives in the folder that {@code --home} names. */
final class Home implements CommandLine.IFactory {
  private final HomeOption option;

  Home(HomeOption option) {
    this.option = option;
  }

  Path dir() {
    return option.dir();
  }

  /** Makes a class that a group of commands lists, with this home if it takes one. */
  @Override
  public <T> T create(Class<T> type) throws Exception {
    try {
      return type.getDeclaredConstructor(Home.class).newInstance(this);
    } catch (NoSuchMethodException e) {
      return CommandLine.defaultFactory().create(type);
    }
  }

  /** Opens the device, which no other process can then open until it is closed. */
  Device open() {
    return Device.open(dir(), Unlock.passphrase(Passphrase.existing(dir())), options());
  }

  /** How to lock a device that is about to be made here. */
  Unlock newLock() {
    return Unlock.passphrase(Passphrase.fresh(Passphrase.VARIABLE, dir()));
  }

  DeviceOptions options() {
    return DeviceOptions.defaults();
  }

  /** Opens the device for one question. */
  <T> T get(Function<Device, T> question) {
    try (Device device = open();
        IndexingNotes unused = new IndexingNotes(device)) {
      return question.apply(device);
    }
  }

  /** Opens the device for one action. */
  void run(Consumer<Device> action) {
    get(
        device -> {
          action.accept(device);
          return device;
        });
  }
}
