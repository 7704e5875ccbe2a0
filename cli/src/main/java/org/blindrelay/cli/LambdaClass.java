package org.blindrelay.cli;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;

/** Writes the class that {@link java.lang.invoke.LambdaMetafactory} would make for a call site. */
final class LambdaClass {
  /** Its static method that stands for the call site. */
  static final String FACTORY = "capture$";

  private static final int FIELD = Opcodes.ACC_PRIVATE | Opcodes.ACC_FINAL;
  private static final Type OBJECT = Type.getType(Object.class);
  private static final Map<Integer, Integer> CALLS =
      Map.of(
          Opcodes.H_INVOKESTATIC, Opcodes.INVOKESTATIC,
          Opcodes.H_INVOKEVIRTUAL, Opcodes.INVOKEVIRTUAL,
          Opcodes.H_INVOKEINTERFACE, Opcodes.INVOKEINTERFACE,
          Opcodes.H_NEWINVOKESPECIAL, Opcodes.INVOKESPECIAL);

  private final ClassNode out = new ClassNode();
  private final InvokeDynamicInsnNode site;
  private final Type self;
  private final Type[] captured;
  private final Method constructor;

  private LambdaClass(InvokeDynamicInsnNode site, String name) {
    this.site = site;
    this.self = Type.getObjectType(name);
    this.captured = Type.getArgumentTypes(site.desc);
    this.constructor = new Method("<init>", Type.VOID_TYPE, captured);
  }

  /** A lambda that is serializable or needs bridges has another factory, and is left to the JVM. */
  static boolean canReplace(InvokeDynamicInsnNode site) {
    return site.bsm.getName().equals("metafactory") && CALLS.containsKey(body(site).getTag());
  }

  private static Handle body(InvokeDynamicInsnNode site) {
    return (Handle) site.bsmArgs[1];
  }

  static ClassNode of(InvokeDynamicInsnNode site, String name, int version) {
    LambdaClass lambda = new LambdaClass(site, name);
    int access = Opcodes.ACC_FINAL | Opcodes.ACC_SUPER | Opcodes.ACC_SYNTHETIC;
    String[] implemented = {Type.getReturnType(site.desc).getInternalName()};
    lambda.out.visit(version, access, name, null, OBJECT.getInternalName(), implemented);
    lambda.writeConstructor();
    lambda.writeFactory();
    lambda.writeCall();
    return lambda.out;
  }

  private void writeConstructor() {
    GeneratorAdapter code = method(Opcodes.ACC_PRIVATE, constructor);
    code.loadThis();
    code.invokeConstructor(OBJECT, new Method("<init>", "()V"));
    for (int i = 0; i < captured.length; i++) {
      out.visitField(FIELD, "arg" + i, captured[i].getDescriptor(), null, null);
      code.loadThis();
      code.loadArg(i);
      code.putField(self, "arg" + i, captured[i]);
    }
    end(code);
  }

  /** A lambda that captures nothing has one instance. */
  private void writeFactory() {
    GeneratorAdapter code = method(Opcodes.ACC_STATIC, new Method(FACTORY, site.desc));
    if (captured.length > 0) {
      construct(code);
    } else {
      out.visitField(FIELD | Opcodes.ACC_STATIC, "only", self.getDescriptor(), null, null);
      GeneratorAdapter once = method(Opcodes.ACC_STATIC, new Method("<clinit>", "()V"));
      construct(once);
      once.putStatic(self, "only", self);
      end(once);
      code.getStatic(self, "only", self);
    }
    end(code);
  }

  private void construct(GeneratorAdapter code) {
    code.newInstance(self);
    code.dup();
    code.loadArgs();
    code.invokeConstructor(self, constructor);
  }

  private void writeCall() {
    Type erased = (Type) site.bsmArgs[0];
    Type[] declared = ((Type) site.bsmArgs[2]).getArgumentTypes();
    Handle body = body(site);
    Type owner = Type.getObjectType(body.getOwner());
    List<Type> parameters = new ArrayList<>(List.of(Type.getArgumentTypes(body.getDesc())));
    Type result = Type.getReturnType(body.getDesc());
    GeneratorAdapter code =
        method(Opcodes.ACC_PUBLIC, new Method(site.name, erased.getDescriptor()));
    if (body.getTag() == Opcodes.H_NEWINVOKESPECIAL) {
      code.newInstance(owner);
      code.dup();
      result = owner;
    } else if (body.getTag() != Opcodes.H_INVOKESTATIC) {
      parameters.add(0, owner);
    }
    for (int i = 0; i < captured.length; i++) {
      code.loadThis();
      code.getField(self, "arg" + i, captured[i]);
    }
    for (int i = 0; i < declared.length; i++) {
      code.loadArg(i);
      convert(code, erased.getArgumentTypes()[i], declared[i]);
      convert(code, declared[i], parameters.get(captured.length + i));
    }
    int call = requireNonNull(CALLS.get(body.getTag()));
    code.visitMethodInsn(call, body.getOwner(), body.getName(), body.getDesc(), body.isInterface());
    convert(code, result, erased.getReturnType());
    end(code);
  }

  /** An unwanted result stays on the stack, which a return may leave as it is. */
  private static void convert(GeneratorAdapter code, Type from, Type to) {
    if (from.equals(to) || to.equals(Type.VOID_TYPE)) {
      return;
    }
    if (isPrimitive(from) && isPrimitive(to)) {
      code.cast(from, to);
    } else if (isPrimitive(from)) {
      code.valueOf(from);
    } else if (!isPrimitive(to)) {
      code.checkCast(to);
    } else if (from.equals(Type.getType(Character.class))) { // It widens, but is no Number.
      code.unbox(Type.CHAR_TYPE);
      code.cast(Type.CHAR_TYPE, to);
    } else {
      code.unbox(to);
    }
  }

  private static boolean isPrimitive(Type type) {
    return type.getSort() < Type.ARRAY;
  }

  private GeneratorAdapter method(int access, Method method) {
    return new GeneratorAdapter(access, method, null, null, out);
  }

  private static void end(GeneratorAdapter code) {
    code.returnValue();
    code.endMethod();
  }
}
