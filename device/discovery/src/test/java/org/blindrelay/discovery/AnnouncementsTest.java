package org.blindrelay.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Random;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.junit.jupiter.api.Test;

class AnnouncementsTest {
  private static Callsigns of(int organization, int device) {
    return new Callsigns(
        Hash.fromBytes(id(organization)), PublicKey.fromBytes(id(device)), new Random(device));
  }

  private static byte[] id(int number) {
    byte[] id = new byte[32];
    Arrays.fill(id, (byte) number);
    return id;
  }

  @Test
  void onlyAnotherDeviceOfTheOrganizationIsAShipmate() {
    Callsigns ours = of(1, 10);
    assertThat(ours.isShipmate(of(1, 11).own())).isTrue();
    assertThat(ours.isShipmate(of(2, 11).own())).isFalse();
    assertThat(ours.isShipmate(ours.own())).isFalse();
    assertThat(ours.isShipmate("printer")).isFalse();
  }

  @Test
  void twoAnnouncementsOfOneDeviceShareNoPart() {
    Callsigns ours = of(1, 10);
    assertThat(ours.own()).doesNotContain(ours.own().split("(?<=\\G.{16})"));
  }

  @Test
  void anAddressOffTheNetworkIsNotBelieved() throws UnknownHostException {
    Subnet ship = new Subnet(address(1, 5), 24);
    assertThat(ship.contains(address(1, 200))).isTrue();
    assertThat(ship.contains(address(0, 5))).isFalse();
  }

  private static InetAddress address(int third, int fourth) throws UnknownHostException {
    return InetAddress.getByAddress(new byte[] {10, 0, (byte) third, (byte) fourth});
  }
}
