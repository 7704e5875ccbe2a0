package org.blindrelay.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.blindrelay.node.Node;
import org.blindrelay.replica.Health;
import org.blindrelay.server.MetricsServer.Page;

/**
 * Serves /metrics, /healthz and /readyz over plain HTTP. It changes nothing, and tells only totals.
 * None of its classes is loaded unless node.json asks for it.
 */
final class Monitor implements AutoCloseable {
  private static final int SURVEY_LIMIT_SECONDS = 2;

  private final Supervisor supervisor;
  private final LinkBudget links;
  private final Path data;
  private final MetricsServer server;

  Monitor(String address, Supervisor supervisor, LinkBudget links, Path data) {
    this.supervisor = supervisor;
    this.links = links;
    this.data = data;
    this.server = new MetricsServer(address, "change 'monitor' in node.json", this::page);
  }

  private Page page(String path) {
    return switch (path) {
      case "/metrics" -> metrics();
      case "/healthz" -> survey().map(all -> new Page(200, "ok\n")).orElse(silent());
      case "/readyz" -> survey().map(this::readiness).orElse(silent());
      default -> new Page(404, "try /metrics, /healthz or /readyz\n");
    };
  }

  /** Empty if the store is not open, or if a loop does not answer in time. */
  private Optional<List<Health>> survey() {
    return supervisor
        .node()
        .map(node -> node.survey().thenApply(Optional::of))
        .map(answer -> answer.completeOnTimeout(Optional.empty(), SURVEY_LIMIT_SECONDS, SECONDS))
        .flatMap(CompletableFuture::join);
  }

  private static Page silent() {
    return new Page(503, "the store is not open, or the node is stuck; see its log\n");
  }

  private Page readiness(List<Health> replicas) {
    long voting = replicas.stream().filter(Health::voting).count();
    if (supervisor.isServing() && !servesDevices()) {
      return new Page(
          503, "serves no device, since it cannot know who is revoked; run 'cluster status'\n");
    }
    return supervisor.isServing()
        ? new Page(200, "serving\n")
        : new Page(
            503, "starting or stopping; votes in " + voting + " of " + replicas.size() + "\n");
  }

  private boolean servesDevices() {
    return supervisor.node().filter(Node::servesDevices).isPresent();
  }

  private Page metrics() {
    Exposition out = new Exposition();
    Optional<List<Health>> replicas = survey();
    out.gauge("blindrelay_healthy", "What /healthz says, as 1 or 0.", replicas.isPresent() ? 1 : 0);
    out.gauge(
        "blindrelay_serves_devices",
        "0 while it turns every device away.",
        servesDevices() ? 1 : 0);
    out.gauge(
        "blindrelay_lacks_notaries",
        "1 while too few of its notaries answer for it to vote.",
        supervisor.node().filter(Node::lacksNotaries).isPresent() ? 1 : 0);
    replicas.ifPresent(all -> Gauges.ofReplicas(out, all));
    supervisor.meters().describe(out);
    links.describe(out);
    Gauges.ofDisk(out, data);
    Gauges.ofProcess(out);
    return new Page(200, out.toString());
  }

  @Override
  public void close() {
    server.close();
  }
}
