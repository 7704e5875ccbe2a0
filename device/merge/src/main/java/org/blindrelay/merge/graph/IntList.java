package org.blindrelay.merge.graph;

import java.util.Arrays;

/** A growable list of unboxed numbers. */
public final class IntList {
  private int[] values;
  private int size;

  public IntList() {
    this(4);
  }

  public IntList(int capacity) {
    values = new int[capacity];
  }

  public int size() {
    return size;
  }

  public int get(int index) {
    return values[index];
  }

  public int last() {
    return values[size - 1];
  }

  public void set(int index, int value) {
    values[index] = value;
  }

  public void add(int value) {
    if (size == values.length) {
      values = Arrays.copyOf(values, size + size / 2 + 4);
    }
    values[size++] = value;
  }

  /** Adds a range of another list. */
  public void addAll(IntList other, int from, int to) {
    if (size + to - from > values.length) {
      values = Arrays.copyOf(values, 2 * size + to - from);
    }
    other.copy(from, values, size, to - from);
    size += to - from;
  }

  public void addCodePoints(String text) {
    for (int i = 0; i < text.length(); i += Character.charCount(last())) {
      add(text.codePointAt(i));
    }
  }

  void insert(int index, int value) {
    add(value);
    System.arraycopy(values, index, values, index + 1, size - 1 - index);
    values[index] = value;
  }

  public void truncate(int length) {
    size = length;
  }

  public void copy(int from, int[] target, int at, int length) {
    System.arraycopy(values, from, target, at, length);
  }

  /** Some of the values, as the code points of a string. */
  public String codePoints(int from, int length) {
    return new String(values, from, length);
  }

  /** In a strictly ascending list, the index of the last value at most {@code value}, or -1. */
  public int floor(int value) {
    int found = Arrays.binarySearch(values, 0, size, value);
    return found >= 0 ? found : -found - 2;
  }
}
