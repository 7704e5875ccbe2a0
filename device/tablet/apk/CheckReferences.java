import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.FileInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.codehaus.mojo.animal_sniffer.Clazz;
import org.codehaus.mojo.animal_sniffer.SignatureBuilder;
import org.codehaus.mojo.animal_sniffer.SignatureChecker;
import org.codehaus.mojo.animal_sniffer.logging.PrintWriterLogger;
import org.jf.dexlib2.DexFileFactory;
import org.jf.dexlib2.dexbacked.DexBackedDexFile;
import org.jf.dexlib2.iface.ClassDef;
import org.jf.dexlib2.iface.reference.FieldReference;
import org.jf.dexlib2.iface.reference.MethodReference;

/**
 * Resolves every class, method and field that an APK's dex names, our libraries' too. Each must be
 * in the dex, in Android 8's API or in Android 10's framework, or be listed as absent.
 *
 * <p>Arguments: the APK, that list, Android 8's signature, and Android 10's jar.
 */
public final class CheckReferences {
  private record Type(Set<String> members, List<String> parents) {}

  private final Map<String, Type> types = new HashMap<>();

  public static void main(String[] args) throws Exception {
    CheckReferences check = new CheckReferences();
    check.addPlatform(SignatureChecker.loadClasses(new FileInputStream(args[2])));
    check.addPlatform(frameworkIn(new File(args[3])));
    var apk = DexFileFactory.loadDexContainer(new File(args[0]), null);
    List<DexBackedDexFile> files = new ArrayList<>();
    for (String name : apk.getDexEntryNames()) {
      files.add(apk.getEntry(name).getDexFile());
    }
    files.forEach(file -> file.getClasses().forEach(check::addOwn));
    Set<String> missing = new TreeSet<>();
    files.forEach(file -> check.findMissing(file, missing));

    Set<String> listed = new TreeSet<>(Files.readAllLines(Path.of(args[1])));
    listed.removeIf(line -> line.isBlank() || line.startsWith("#"));
    missing.stream()
        .filter(name -> !listed.contains(name))
        .forEach(name -> System.err.println("Android 10 may lack " + name));
    listed.stream()
        .filter(name -> !missing.contains(name))
        .forEach(name -> System.err.println(args[1] + " need no longer list " + name));
    System.exit(listed.equals(missing) && !files.isEmpty() ? 0 : 1);
  }

  /** The jar has other packages too, which a tablet hides from apps. */
  private static Map<String, Clazz> frameworkIn(File jar) throws Exception {
    ByteArrayOutputStream signature = new ByteArrayOutputStream();
    var silent = new PrintWriterLogger(new java.io.PrintStream(new ByteArrayOutputStream()));
    SignatureBuilder builder = new SignatureBuilder(signature, silent);
    builder.addInclude("android.*");
    builder.process(jar);
    builder.close();
    return SignatureChecker.loadClasses(new ByteArrayInputStream(signature.toByteArray()));
  }

  private void addPlatform(Map<String, Clazz> classes) {
    for (Clazz each : classes.values()) {
      Type type = type(each.getName());
      type.members.addAll(each.getSignatures());
      type.parents.add(each.getSuperClass());
      if (each.getSuperInterfaces() != null) {
        type.parents.addAll(List.of(each.getSuperInterfaces()));
      }
    }
  }

  private void addOwn(ClassDef own) {
    Type type = type(nameOf(own.getType()));
    own.getMethods().forEach(method -> type.members.add(signatureOf(method)));
    own.getFields().forEach(field -> type.members.add(signatureOf(field)));
    type.parents.add(nameOf(own.getSuperclass()));
    own.getInterfaces().forEach(parent -> type.parents.add(nameOf(parent)));
  }

  private Type type(String name) {
    return types.computeIfAbsent(name, unused -> new Type(new HashSet<>(), new ArrayList<>()));
  }

  private void findMissing(DexBackedDexFile dex, Set<String> missing) {
    for (String descriptor : dex.getTypeSection()) {
      String element = descriptor.replace("[", "");
      if (element.startsWith("L") && !types.containsKey(nameOf(element))) {
        missing.add(nameOf(element));
      }
    }
    dex.getMethodSection().forEach(m -> need(m.getDefiningClass(), signatureOf(m), missing));
    dex.getFieldSection().forEach(f -> need(f.getDefiningClass(), signatureOf(f), missing));
  }

  /** The members of a class that is missing as a whole are not listed again. */
  private void need(String descriptor, String member, Set<String> missing) {
    String owner = nameOf(descriptor);
    if (types.containsKey(owner) && !has(owner, member)) {
      missing.add(owner + "." + member);
    }
  }

  private boolean has(String owner, String member) {
    Type type = types.get(owner);
    return type != null
        && (type.members.contains(member)
            || (!member.startsWith("<init>")
                && type.parents.stream().anyMatch(parent -> has(parent, member))));
  }

  private static String nameOf(String descriptor) {
    return descriptor.startsWith("[")
        ? "java/lang/Object"
        : descriptor.substring(1, descriptor.length() - 1);
  }

  private static String signatureOf(MethodReference method) {
    String parameters = String.join("", method.getParameterTypes());
    return method.getName() + "(" + parameters + ")" + method.getReturnType();
  }

  private static String signatureOf(FieldReference field) {
    return field.getName() + "#" + field.getType();
  }
}
