package org.blindrelay.cli;

import static java.util.Objects.requireNonNull;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * A step of the build that turns our lambdas into classes, as Android's tools do. The JVM would
 * make each anew in every process, which is a fifth of a command's CPU. See journal/cold-sync.md.
 */
final class Desugarer {
  private final Map<String, ClassNode> classes = new TreeMap<>();

  private Desugarer() {}

  /** Rewrites the classes of {@code org.blindrelay} under this root of a class path. */
  static void rewrite(Path root) throws IOException {
    Desugarer all = new Desugarer();
    try (Stream<Path> tree = Files.walk(root.resolve("org/blindrelay"))) {
      for (Path file : tree.filter(path -> path.toString().endsWith(".class")).toList()) {
        ClassNode type = new ClassNode();
        new ClassReader(Files.readAllBytes(file)).accept(type, 0);
        all.classes.put(type.name, type);
      }
    }
    List.copyOf(all.classes.values()).forEach(all::rewrite);
    for (ClassNode type : all.classes.values()) {
      ClassWriter out = new ClassWriter(ClassWriter.COMPUTE_MAXS);
      type.accept(out);
      Files.write(root.resolve(type.name + ".class"), out.toByteArray());
    }
  }

  private void rewrite(ClassNode type) {
    ClassNode host = type.nestHostClass == null ? type : classes.get(type.nestHostClass);
    int count = 0;
    for (MethodNode method : type.methods) {
      for (AbstractInsnNode step : method.instructions.toArray()) {
        if (step instanceof InvokeDynamicInsnNode site && LambdaClass.canReplace(site)) {
          ClassNode lambda = LambdaClass.of(site, type.name + "$$Lambda" + count++, type.version);
          lambda.visitNestHost(requireNonNull(host).name); // So that it may call private methods.
          host.visitNestMember(lambda.name);
          classes.put(lambda.name, lambda);
          method.instructions.set(
              site, new MethodInsnNode(INVOKESTATIC, lambda.name, LambdaClass.FACTORY, site.desc));
        }
      }
    }
  }
}
