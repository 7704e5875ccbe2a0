package org.blindrelay.format;

/** The first byte of everything hashed or signed, so that no value can pass for another kind. */
public enum Domain {
  CHANGE_CONTEXT(1),
  CHANGE(2),
  CHANGE_TREE(3),
  BUNDLE(4),
  STATEMENT(5),
  NOTICE(6),
  PART(7),
  INBOX(8),
  ARRIVAL_LOG(9),
  SET_LEAF(10),
  SET_BRANCH(11),
  RECEIPT(12),
  ANSWER(13),
  HELLO(14),
  CERTIFICATE(15),
  TLS_PIN(16),
  ENROLMENT(17),
  KEY_COMMITMENT(18),
  SNAPSHOT(19),
  ACCESS_VERSION(20),
  EXPORT(21),
  ATTACHMENT(22),
  ERASED_CHANGES(23),
  REVOCATION(30),
  REVOCATION_LIST(31),
  REVOCATION_TERM(32),
  DEMOTION(33),
  CUTOFF(34),
  RESTORED(35),
  RECEIPT_IN_CONTEXT(36),
  ANSWER_WITH_RECEIPTS(37),
  UNCHANGED_SPACES(38),
  NODE(40),
  MAP(41),
  PACK(45),
  BUCKETS(46),
  CONTROL(50),
  CALLSIGN(60),
  CONSIGNMENT(61),
  COURIER(62),
  SEAL(70),
  SEALED_CONTENT(71),
  FORM(72),
  APPOINTMENT(73),
  STATUS(80),
  STATUS_KEY(81),
  ID_SET(82),
  CHALLENGE(87),
  DENIAL(88),
  MIRROR(83);

  final int tag;

  Domain(int tag) {
    this.tag = tag;
  }

  /** Starts a value to be hashed in this domain. */
  public Encoder begin() {
    return new Encoder().u8(tag);
  }
}
