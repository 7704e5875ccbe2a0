package org.blindrelay.chaos.cases;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.blindrelay.server.Disk;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** Gives each test a {@link Vessel} of its own, all on one cluster that lasts for the whole run. */
final class SharedHarbour implements ParameterResolver {
  private static final Namespace NAMESPACE = Namespace.create(SharedHarbour.class);

  private record Lease(Harbour harbour) implements AutoCloseable {
    @Override
    public void close() {
      harbour.close();
      Disk.deleteTree(harbour.dir);
    }
  }

  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    return parameter.getParameter().getType() == Vessel.class;
  }

  @Override
  public Vessel resolveParameter(ParameterContext parameter, ExtensionContext context) {
    Lease lease =
        context
            .getRoot()
            .getStore(NAMESPACE)
            .getOrComputeIfAbsent(Lease.class, unused -> new Lease(open()), Lease.class);
    Vessel vessel = lease.harbour.newVessel();
    context.getStore(NAMESPACE).put(vessel.name, vessel);
    return vessel;
  }

  private static Harbour open() {
    try {
      Path dir = Files.createTempDirectory("blindrelay-cases");
      return new Harbour(dir);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
