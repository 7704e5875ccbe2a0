package org.blindrelay.membership.ratis;

import java.util.Objects;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;

/** Plugs {@link LinkRpc} into Ratis, which finds this class by its name. */
public final class LinkRpcType implements RpcType {
  @Override
  public String name() {
    return LinkRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    LinkRpc rpc = Objects.requireNonNull(parameters.get(name(), LinkRpc.class));
    return new ServerFactory() {
      @Override
      public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return rpc;
      }

      @Override
      public RpcType getRpcType() {
        return LinkRpcType.this;
      }
    };
  }
}
